//! Without `/proc`, a worker admits jobs by their predictions and its configured memory alone.

use crate::backend::MemorySample;

pub(super) struct MemoryMeter {
    capacity_bytes: Option<u64>,
}

impl MemoryMeter {
    pub fn new(capacity_bytes: Option<u64>) -> Self {
        Self { capacity_bytes }
    }

    pub fn get_capacity_bytes(&self) -> Option<u64> {
        self.capacity_bytes
    }

    pub fn measure_memory(&self) -> Option<MemorySample> {
        None
    }

    pub fn count_kernel_kills(&self) -> Option<u64> {
        None
    }
}
