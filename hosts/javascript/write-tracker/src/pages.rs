//! Makes pages of V8's heap read-only until their next write, so that a scan can skip them.

use std::cell::UnsafeCell;
use std::ffi::{c_int, c_void};
use std::ptr;

const PROT_READ: c_int = 1;
const PROT_READ_WRITE: c_int = 3;
const SIGSEGV: c_int = 11;
const SA_SIGINFO: c_int = 4;
/// The index of `si_addr` among the words of `siginfo_t`.
const FAULT_ADDRESS_INDEX: usize = 2;
/// Only for these targets are the structures below right. On others, a scan reads all pages.
const CAN_PROTECT_PAGES: bool = cfg!(all(
    target_os = "linux",
    any(target_arch = "x86_64", target_arch = "aarch64")
));
/// A page that keeps being written waits for at most 2 to this power of calls of `protect_pages`.
const MAX_BACKOFF_EXPONENT: u32 = 6;

type SignalHandler = unsafe extern "C" fn(c_int, *const usize, *mut c_void);

/// `struct sigaction`.
#[repr(C)]
struct SignalAction {
    handler: usize,
    mask: [u64; 16],
    flags: c_int,
    restorer: usize,
}

const EMPTY_ACTION: SignalAction = SignalAction {
    handler: 0,
    mask: [0; 16],
    flags: 0,
    restorer: 0,
};

unsafe extern "C" {
    safe fn getpagesize() -> c_int;
    fn mprotect(start: *mut c_void, length: usize, protection: c_int) -> c_int;
    fn sigaction(signal: c_int, action: *const SignalAction, previous: *mut SignalAction) -> c_int;
}

struct Page {
    address: usize,
    is_protected: bool,
    /// The consecutive protections that have ended in the epoch in which they began.
    fault_count: u32,
    /// It stays writable until `PageTable::epoch` reaches this value. While it is protected, that is
    /// the epoch in which the protection began.
    retry_epoch: u64,
}

pub struct PageTable {
    /// Ascending by address.
    pages: Vec<Page>,
    /// 0 until the signal handler is installed.
    page_bytes: usize,
    /// The number of calls of `protect_pages`.
    epoch: u64,
    /// Its capacity suffices for all pages, because the signal handler must not allocate.
    unprotected_pages: Vec<usize>,
    previous_action: SignalAction,
}

struct SharedTable(UnsafeCell<PageTable>);

// SAFETY: see `with_page_table`.
unsafe impl Sync for SharedTable {}

static TABLE: SharedTable = SharedTable(UnsafeCell::new(PageTable {
    pages: Vec::new(),
    page_bytes: 0,
    epoch: 0,
    unprotected_pages: Vec::new(),
    previous_action: EMPTY_ACTION,
}));

/// # Safety
///
/// Only the main thread of Node may call it, and `callback` must not write to V8's heap, because the
/// signal handler then uses the table too. A lock would not be safe in that handler.
pub unsafe fn with_page_table<Value>(callback: impl FnOnce(&mut PageTable) -> Value) -> Value {
    // SAFETY: guaranteed by the caller.
    callback(unsafe { &mut *TABLE.0.get() })
}

fn set_protection(address: usize, length: usize, protection: c_int) -> bool {
    let start = ptr::with_exposed_provenance_mut(address);
    // SAFETY: it is a page of V8's old generation, and `handle_fault` makes it writable on demand.
    unsafe { mprotect(start, length, protection) == 0 }
}

unsafe extern "C" fn handle_fault(signal: c_int, info: *const usize, context: *mut c_void) {
    // SAFETY: with `--single-threaded`, only the main thread writes to its heap. A fault of another
    // thread is outside the table, and ends the process. The previous action is that of Node, which
    // handles the traps of WebAssembly.
    unsafe {
        let address = info.add(FAULT_ADDRESS_INDEX).read();
        if with_page_table(|table| table.unprotect_page(address)) {
            return;
        }
        let previous = &raw const (*TABLE.0.get()).previous_action;
        if (*previous).flags & SA_SIGINFO == 0 {
            // The instruction faults again, and gets that action.
            sigaction(signal, previous, ptr::null_mut());
        } else {
            std::mem::transmute::<usize, SignalHandler>((*previous).handler)(signal, info, context);
        }
    }
}

impl PageTable {
    /// Returns the pages that have become writable since the last `protect_pages`, in that order.
    pub fn get_unprotected_pages(&self) -> &[usize] {
        &self.unprotected_pages
    }

    pub fn get_page_address(&self, address: usize) -> usize {
        address & !self.page_bytes.wrapping_sub(1)
    }

    fn find_page(&self, address: usize) -> Result<usize, usize> {
        let page_address = self.get_page_address(address);
        self.pages
            .binary_search_by_key(&page_address, |page| page.address)
    }

    /// Returns true if the page of `address` has not been written since its protection.
    pub fn is_protected(&self, address: usize) -> bool {
        self.find_page(address)
            .is_ok_and(|index| self.pages[index].is_protected)
    }

    fn install_handler(&mut self) {
        self.page_bytes = getpagesize() as usize;
        let action = SignalAction {
            handler: handle_fault as SignalHandler as usize,
            flags: SA_SIGINFO,
            ..EMPTY_ACTION
        };
        // SAFETY: both pointers are to valid structures.
        let status = unsafe { sigaction(SIGSEGV, &action, &mut self.previous_action) };
        assert_eq!(status, 0, "cannot handle SIGSEGV");
    }

    /// Makes the pages of `addresses` candidates for `protect_pages`. Each must be in the old generation,
    /// which V8 neither unmaps nor protects between two full collections.
    pub fn add_pages(&mut self, addresses: &[usize]) {
        if !CAN_PROTECT_PAGES {
            return;
        }
        if self.page_bytes == 0 {
            self.install_handler();
        }
        let mut previous_address = 0;
        for &word_address in addresses {
            let address = self.get_page_address(word_address);
            if std::mem::replace(&mut previous_address, address) != address
                && let Err(index) = self.find_page(address)
            {
                let page = Page {
                    address,
                    is_protected: false,
                    fault_count: 0,
                    retry_epoch: 0,
                };
                self.pages.insert(index, page);
            }
        }
    }

    /// Protects the pages that have not been written recently. Each tracker must have applied
    /// `get_unprotected_pages`, which this clears.
    pub fn protect_pages(&mut self) {
        self.epoch += 1;
        for page in &mut self.pages {
            if !page.is_protected && page.retry_epoch <= self.epoch {
                page.is_protected = set_protection(page.address, self.page_bytes, PROT_READ);
                page.retry_epoch = self.epoch;
            }
        }
        self.unprotected_pages.clear();
        self.unprotected_pages.reserve(self.pages.len());
    }

    /// Returns false unless `address` was protected and is writable now.
    fn unprotect_page(&mut self, address: usize) -> bool {
        let Ok(index) = self.find_page(address) else {
            return false;
        };
        let page = &mut self.pages[index];
        if !std::mem::replace(&mut page.is_protected, false) {
            return false;
        }
        // The protection has paid off if it has lasted for an epoch.
        let has_paid_off = self.epoch > page.retry_epoch;
        page.fault_count = if has_paid_off {
            0
        } else {
            page.fault_count + 1
        };
        page.retry_epoch = self.epoch + (1 << (2 * page.fault_count).min(MAX_BACKOFF_EXPONENT));
        self.unprotected_pages.push(page.address);
        set_protection(page.address, self.page_bytes, PROT_READ_WRITE)
    }

    /// Call it before a full collection, which moves objects and frees pages.
    pub fn unprotect_all_pages(&mut self) {
        for page in self.pages.drain(..).filter(|page| page.is_protected) {
            let is_writable = set_protection(page.address, self.page_bytes, PROT_READ_WRITE);
            assert!(is_writable, "cannot unprotect a page of the heap");
            self.unprotected_pages.push(page.address);
        }
    }
}
