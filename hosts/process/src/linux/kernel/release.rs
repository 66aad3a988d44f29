//! Closing descriptors, and releasing a description with the last of them.

use syncsim_core::engine::Context;

use super::description::{DescriptionId, Object, SocketState};
use super::process::Descriptor;
use super::state::{Kernel, TimerOwner};
use super::thread::WaitKey;

impl Kernel {
    /// Releases what a descriptor held, once it has been removed from its process's table.
    pub fn close_descriptor(
        &mut self,
        context: &mut Context<'_>,
        process_id: u32,
        descriptor: Descriptor,
    ) {
        let description = self.get_description(descriptor.description);
        // Closing any descriptor of a file releases all record locks of the process on it.
        if let Object::DiskFile(opened) = description.object
            && let Some(handle) = self
                .get_process(process_id)
                .lock_handles
                .remove(&opened.file)
        {
            // A handle is invalid only once the disk is gone, and its locks with it.
            let _ = context.close_handle(handle);
            self.wake_waiters(WaitKey::Lock, None);
        }
        self.release_references(context, &[descriptor.description]);
    }

    /// Closes the descriptors of a process for which `is_selected` holds.
    pub fn close_descriptors(
        &mut self,
        context: &mut Context<'_>,
        process_id: u32,
        is_selected: impl Fn(usize, Descriptor) -> bool,
    ) {
        for number in 0..self.get_process(process_id).descriptors.len() {
            let entry = &mut self.get_process(process_id).descriptors[number];
            if let Some(descriptor) = entry.take_if(|descriptor| is_selected(number, *descriptor)) {
                self.close_descriptor(context, process_id, descriptor);
            }
        }
    }

    pub fn add_references(&mut self, ids: &[DescriptionId]) {
        for &id in ids {
            self.get_description(id).reference_count += 1;
        }
    }

    pub fn release_references(&mut self, context: &mut Context<'_>, ids: &[DescriptionId]) {
        for &id in ids {
            let description = self.get_description(id);
            description.reference_count -= 1;
            if description.reference_count == 0 {
                self.release_description(context, id);
            }
        }
    }

    /// Call it when the call of a thread ends.
    #[inline]
    pub fn release_held_descriptions(&mut self, context: &mut Context<'_>, thread_id: u32) {
        while let Some(id) = self.get_thread(thread_id).held_descriptions.pop() {
            self.release_references(context, &[id]);
        }
    }

    pub fn release_description(&mut self, context: &mut Context<'_>, id: DescriptionId) {
        self.cancel_timer(TimerOwner::Description(id));
        while let Some(&(epoll_id, number)) = self.get_description(id).watchers.last() {
            self.remove_interest(epoll_id, (id, number));
        }
        if let Object::Epoll(epoll) = &self.get_description(id).object {
            for key in Vec::from_iter(epoll.interests.keys().copied()) {
                self.remove_interest(id, key);
            }
        }
        if let Some(handle) = self.flock_handles.remove(&id) {
            // As in `close_descriptor`.
            let _ = context.close_handle(handle);
            self.wake_waiters(WaitKey::Lock, None);
        }
        self.watch_queues.retain(|&other| other != id);
        let mask = match self.get_description(id).is_writable() {
            true => libc::IN_CLOSE_WRITE,
            false => libc::IN_CLOSE_NOWRITE,
        };
        self.report_description_event(id, mask);
        let description = self.descriptions.remove(&id).expect("it is released once");
        match description.object {
            Object::DiskFile(opened) => {
                let _ = context.close_handle(opened.handle);
                self.wake_waiters(WaitKey::Lock, None);
            }
            Object::Socket(socket) if socket.state == SocketState::Listening => {
                self.bound_sockets.retain(|&other| other != id);
                for connection in socket.backlog {
                    let option = (libc::SOL_SOCKET, libc::SO_LINGER);
                    self.get_socket(connection).options.insert(option, [1, 0]);
                    self.release_description(context, connection);
                }
                self.close_unused_port(context, socket.local_address);
                self.wake_waiters(WaitKey::Backlog, None);
            }
            mut object => {
                if let Object::Socket(socket) = &object {
                    // After its own shutdown, the connection is over, and there is nothing to reset.
                    let is_reset = socket.is_reset_by_close() && !socket.channel.has_output_ended;
                    self.detach_time_wait(id, is_reset);
                    self.begin_time_wait(socket);
                }
                let passed_rights = (object.get_channel_mut())
                    .map(|channel| std::mem::take(&mut channel.passed_rights));
                self.bound_sockets.retain(|&other| other != id);
                self.close_channel(context, object);
                for rights in passed_rights.unwrap_or_default() {
                    self.release_references(context, &rights.descriptions);
                }
            }
        }
    }
}
