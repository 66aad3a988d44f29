//! Which events a description has, and telling those that wait for them.

use libc::{
    EPOLLERR, EPOLLHUP, EPOLLIN, EPOLLOUT, EPOLLRDHUP, EPOLLRDNORM, EPOLLWRNORM, SOCK_DGRAM,
};

use super::description::{Channel, DescriptionId, Epoll, Interest, Object, Socket, SocketState};
use super::state::Kernel;
use super::thread::{Signal, WaitKey};

pub const READABLE: i32 = EPOLLIN | EPOLLRDNORM;
pub const WRITABLE: i32 = EPOLLOUT | EPOLLWRNORM;
/// For a change that concerns every waiter.
pub const ALL_EVENTS: i32 = READABLE | WRITABLE | EPOLLRDHUP | EPOLLERR | EPOLLHUP;
pub const MAX_EVENT_COUNT: u64 = u64::MAX - 1;

fn select_events(condition: bool, events: i32) -> i32 {
    if condition { events } else { 0 }
}

fn get_socket_events(socket: &Socket) -> i32 {
    let channel = &socket.channel;
    let has_ended = channel.has_input_ended && channel.has_output_ended;
    let events = match socket.state {
        _ if socket.kind == SOCK_DGRAM => WRITABLE,
        SocketState::Listening => select_events(!socket.backlog.is_empty(), READABLE),
        SocketState::Connecting => 0,
        SocketState::Unconnected => WRITABLE | EPOLLHUP,
        SocketState::Connected => {
            select_events(!channel.is_full || channel.has_output_ended, WRITABLE)
        }
    };
    events
        | select_events(!channel.received.is_empty(), READABLE)
        | select_events(channel.has_input_ended, READABLE | EPOLLRDHUP)
        | select_events(has_ended, EPOLLHUP)
        | select_events(channel.errno != 0, EPOLLERR)
}

fn get_pipe_events(channel: &Channel, is_writer: bool) -> i32 {
    if is_writer {
        select_events(!channel.is_full, WRITABLE)
            | select_events(channel.has_output_ended, EPOLLERR)
    } else {
        select_events(!channel.received.is_empty(), READABLE)
            | select_events(channel.has_input_ended, EPOLLHUP)
    }
}

impl Kernel {
    /// Returns the events of `poll` that hold now.
    pub fn get_events(&self, id: DescriptionId) -> i32 {
        let description = &self.descriptions[&id];
        match &description.object {
            Object::Socket(socket) => get_socket_events(socket),
            Object::Pipe(channel) => get_pipe_events(channel, description.is_writable()),
            Object::EventCounter { value, .. } => {
                select_events(*value > 0, EPOLLIN)
                    | select_events(*value < MAX_EVENT_COUNT, EPOLLOUT)
            }
            Object::Epoll(_) => {
                select_events(self.list_ready_interests(id).next().is_some(), READABLE)
            }
            Object::Timer(timer) => select_events(timer.expiration_count > 0, EPOLLIN),
            Object::WatchQueue(queue) => select_events(queue.count_queued_bytes() > 0, READABLE),
            Object::SignalQueue { process_id, mask } => {
                let mut threads = self.threads.iter();
                let has_signal = threads.any(|(&thread_id, thread)| {
                    thread.process_id == *process_id
                        && self.get_pending_signals(thread_id) & mask != 0
                });
                select_events(has_signal, EPOLLIN)
            }
            Object::DiskFile(_)
            | Object::ImageFile(_)
            | Object::SyntheticFile(_)
            | Object::Directory(_)
            | Object::Device(_) => READABLE | WRITABLE,
        }
    }

    /// Wakes the threads that wait for the description, and queues it in the epoll instances that are
    /// interested in one of `events`.
    pub fn notify_watchers(&mut self, id: DescriptionId, events: i32) {
        self.wake_waiters(WaitKey::Description(id), None);
        self.end_busy_poll(id);
        let description = &self.descriptions[&id];
        if description.status_flags & libc::O_ASYNC != 0 {
            self.signal_process(description.owner_id, Signal::from_kernel(libc::SIGIO));
        }
        for index in 0..self.get_description(id).watchers.len() {
            let (epoll_id, number) = self.get_description(id).watchers[index];
            self.queue_interest(epoll_id, (id, number), events);
        }
    }

    /// Call it when the description has been used or has changed. The next polls report it without a delay.
    #[inline]
    pub fn end_busy_poll(&mut self, id: DescriptionId) {
        if std::mem::take(&mut self.get_description(id).unused_reports).is_busy() {
            self.wake_waiters(WaitKey::BusyPoll(id), None);
        }
    }

    /// Queues an interest of an epoll instance, if it is one in `events`.
    pub fn queue_interest(
        &mut self,
        epoll_id: DescriptionId,
        key: (DescriptionId, i32),
        events: i32,
    ) {
        let epoll = self.get_epoll(epoll_id);
        let interest = epoll
            .interests
            .get_mut(&key)
            .expect("a watcher has an interest");
        if interest.events & events as u32 != 0 {
            if !std::mem::replace(&mut interest.is_queued, true) {
                epoll.ready_queue.push_back(key);
            }
            self.notify_watchers(epoll_id, READABLE);
        }
    }

    pub fn remove_interest(&mut self, epoll_id: DescriptionId, key: (DescriptionId, i32)) {
        let epoll = self.get_epoll(epoll_id);
        if let Some(Interest {
            is_queued: true, ..
        }) = epoll.interests.remove(&key)
        {
            epoll.ready_queue.retain(|&other| other != key);
        }
        let watchers = &mut self.get_description(key.0).watchers;
        watchers.retain(|&watcher| watcher != (epoll_id, key.1));
    }

    pub fn get_epoll(&mut self, id: DescriptionId) -> &mut Epoll {
        match &mut self.get_description(id).object {
            Object::Epoll(epoll) => epoll,
            _ => unreachable!("the description is an epoll instance"),
        }
    }

    /// Returns the description of each interest of the epoll instance that has an event now.
    pub fn list_ready_interests(
        &self,
        epoll_id: DescriptionId,
    ) -> impl Iterator<Item = DescriptionId> {
        let Object::Epoll(epoll) = &self.descriptions[&epoll_id].object else {
            unreachable!("the description is an epoll instance");
        };
        let keys = epoll.ready_queue.iter();
        let ready_keys =
            keys.filter(|key| self.get_events(key.0) as u32 & epoll.interests[key].events != 0);
        ready_keys.map(|key| key.0)
    }
}
