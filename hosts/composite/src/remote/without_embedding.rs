//! The substitute for `embedded` on a platform where every remote engine is a child process.

use std::io;

pub enum EmbeddedRunner {}

impl EmbeddedRunner {
    pub fn exchange_bytes(&mut self, _input: &[u8]) -> &[u8] {
        match *self {}
    }
}

pub fn load_runners() -> io::Result<()> {
    Ok(())
}

pub fn contain_runners(_memory_limit_bytes: u64) -> io::Result<()> {
    Ok(())
}

pub fn take_runner(_part_index: usize) -> Option<EmbeddedRunner> {
    None
}
