//! The calls that copy bytes from one descriptor to another.
//!
//! Each makes one read and one write, and may therefore return fewer bytes than were requested.

use libc::{EAGAIN, EBADF, EINVAL, EISDIR, ESPIPE, MSG_DONTWAIT};

use super::call::Call;
use crate::linux::kernel::description::{DescriptionId, Object};
use crate::linux::kernel::error::{CallError, CallResult, check_flags, require};

const MAX_COPY_BYTES: u64 = 1 << 20;
const SPLICE_FLAGS: u32 =
    libc::SPLICE_F_MOVE | libc::SPLICE_F_NONBLOCK | libc::SPLICE_F_MORE | libc::SPLICE_F_GIFT;

/// A descriptor, and the address of the offset that replaces its position, or 0.
pub type EndArgument = (i32, u64);

#[derive(Clone, Copy, PartialEq, Eq)]
enum EndKind {
    File,
    Directory,
    Pipe,
    Socket,
    Other,
}

struct End {
    id: DescriptionId,
    kind: EndKind,
    is_appending: bool,
    offset_address: u64,
    offset: Option<u64>,
}

impl Call<'_, '_> {
    /// `sendfile`.
    pub fn send_file(&mut self, source: EndArgument, target: i32, max_length: u64) -> CallResult {
        let (source, target) = (
            self.find_end(source, false)?,
            self.find_end((target, 0), true)?,
        );
        require(source.offset.is_none() || !source.is_channel(), ESPIPE)?;
        let is_from_socket = source.kind == EndKind::Socket && target.kind == EndKind::Pipe;
        require(source.kind == EndKind::File || is_from_socket, EINVAL)?;
        require(!target.is_appending, EINVAL)?;
        self.copy_bytes(&source, &target, max_length, true)
    }

    /// `splice`.
    pub fn splice_pipe(
        &mut self,
        source: EndArgument,
        target: EndArgument,
        max_length: u64,
        flags: i32,
    ) -> CallResult {
        check_flags(flags, SPLICE_FLAGS as i32)?;
        let ends = [self.find_end(source, false)?, self.find_end(target, true)?];
        for end in &ends {
            let errno = if end.kind == EndKind::Pipe {
                ESPIPE
            } else {
                EINVAL
            };
            require(end.offset.is_none() || !end.is_channel(), errno)?;
        }
        let [source, target] = &ends;
        require(ends.iter().any(|end| end.kind == EndKind::Pipe), EINVAL)?;
        require(source.kind == EndKind::File || source.is_channel(), EINVAL)?;
        require(!target.is_appending, EINVAL)?;
        let may_wait = flags as u32 & libc::SPLICE_F_NONBLOCK == 0;
        self.copy_bytes(source, target, max_length, may_wait)
    }

    /// `copy_file_range`.
    pub fn copy_file_range(
        &mut self,
        source: EndArgument,
        target: EndArgument,
        max_length: u64,
        flags: i32,
    ) -> CallResult {
        let ends = [self.find_end(source, false)?, self.find_end(target, true)?];
        require(
            ends.iter().all(|end| end.kind != EndKind::Directory),
            EISDIR,
        )?;
        require(
            flags == 0 && ends.iter().all(|end| end.kind == EndKind::File),
            EINVAL,
        )?;
        require(!ends[1].is_appending, EBADF)?;
        self.copy_bytes(&ends[0], &ends[1], max_length, true)
    }

    fn find_end(
        &mut self,
        (number, offset_address): EndArgument,
        is_target: bool,
    ) -> CallResult<End> {
        let id = self.find_description_id(number)?;
        let offset = self.memory.read_optional::<u64>(offset_address)?;
        let description = self.kernel.get_description(id);
        let has_access = match is_target {
            true => description.is_writable(),
            false => description.is_readable(),
        };
        require(has_access, EBADF)?;
        require(offset.is_none_or(|offset| offset as i64 >= 0), EINVAL)?;
        let kind = match description.object {
            Object::DiskFile(_) | Object::ImageFile(_) | Object::SyntheticFile(_) => EndKind::File,
            Object::Directory(_) => EndKind::Directory,
            Object::Pipe(_) => EndKind::Pipe,
            Object::Socket(_) => EndKind::Socket,
            _ => EndKind::Other,
        };
        Ok(End {
            id,
            kind,
            is_appending: kind == EndKind::File && description.status_flags & libc::O_APPEND != 0,
            offset_address,
            offset,
        })
    }

    fn copy_bytes(
        &mut self,
        source: &End,
        target: &End,
        max_length: u64,
        may_wait: bool,
    ) -> CallResult {
        let bytes = match self.peek_source(source, max_length.min(MAX_COPY_BYTES)) {
            Err(CallError::Errno(EAGAIN)) => return self.block_on_description(source.id, may_wait),
            result => result?,
        };
        if bytes.is_empty() {
            return Ok(0);
        }
        let result = self.write_description(target.id, &bytes, target.offset, MSG_DONTWAIT);
        let length = match result {
            Ok(length) => length,
            // A write with `O_DSYNC` has been made, and waits for its sync.
            Err(CallError::Blocked) if target.kind == EndKind::File => bytes.len() as u64,
            Err(CallError::Errno(EAGAIN)) => return self.block_on_description(target.id, may_wait),
            Err(_) => return result,
        };
        if source.is_channel() {
            (self.kernel).consume_channel(self.context, source.id, length as usize);
        } else if source.offset.is_none() {
            self.kernel.get_description(source.id).offset += length;
        }
        for end in [source, target] {
            (self.memory).write_optional(end.offset_address, end.offset.unwrap_or(0) + length)?;
        }
        result
    }

    fn peek_source(&mut self, source: &End, max_length: u64) -> CallResult<Vec<u8>> {
        if max_length == 0 {
            return Ok(Vec::new());
        } else if source.is_channel() {
            self.check_transfer(source.id, false)?;
            return Ok(self
                .kernel
                .peek_channel(source.id, max_length as usize)?
                .to_vec());
        }
        let start = (source.offset).unwrap_or(self.kernel.get_description(source.id).offset);
        Ok((self
            .kernel
            .read_file(self.context, source.id, start, max_length)?)
        .into_owned())
    }
}

impl End {
    fn is_channel(&self) -> bool {
        matches!(self.kind, EndKind::Pipe | EndKind::Socket)
    }
}
