//! An addon for Node that finds which of a set of JavaScript objects have been written to, however
//! that was done. `src/host/isolation/write-tracker.ts` declares its functions.
//!
//! It compares the words of each object in V8's heap with a snapshot, and skips the pages that no
//! instruction has written to. An object may be reported although its properties are unchanged, but
//! none that has changed is omitted. journal/shared-object-guard.md has the alternatives.
#![cfg(all(unix, target_pointer_width = "64"))]
#![allow(unsafe_code)]

mod closures;
mod layout;
mod node_api;
mod pages;
mod protectors;
mod stack_marks;
mod tracker;

use std::cell::{Cell, RefCell};
use std::ffi::{c_int, c_void};

use closures::ClosureReader;
use layout::{KnownMaps, ObjectKind};
use node_api::{CallInfo, Environment, Reference, SCAVENGE, Value};
use pages::PageTable;
use protectors::ProtectorRoots;
use stack_marks::StackMarks;
use tracker::Tracker;

/// In the order of `ObjectKind` of write-tracker.ts.
const OBJECT_KINDS: [ObjectKind; 5] = [
    ObjectKind::Ordinary,
    ObjectKind::Function,
    ObjectKind::Array,
    ObjectKind::FunctionProxy,
    ObjectKind::Global,
];

/// About this many scans of the objects in a page cost as much as one fault.
const SCANS_PER_EPOCH: u32 = 200;
const MARK_DEPTH_BYTES: std::ops::Range<usize> = (16 << 10)..(512 << 10);

struct Registration {
    environment: Environment,
    /// The array of the tracked objects.
    array: Reference,
    tracker: Tracker,
}

impl Registration {
    fn read_array(&self) -> layout::Tagged {
        self.environment.read_reference(self.array).read_tagged()
    }
}

thread_local! {
    /// By the ID of the tracker. No borrow lasts across an allocation in V8's heap, which may collect.
    static REGISTRATIONS: RefCell<Vec<Registration>> = const { RefCell::new(Vec::new()) };
    static PROTECTOR_ROOTS: Cell<Option<ProtectorRoots>> = const { Cell::new(None) };
    /// The scans since the last call of `protect_pages`.
    static SCAN_COUNT: Cell<u32> = const { Cell::new(0) };
    static STACK_MARKS: Cell<Option<StackMarks>> = const { Cell::new(None) };
    static CLOSURE_READER: RefCell<Option<ClosureReader>> = const { RefCell::new(None) };
}

fn with_registrations<Output>(
    callback: impl FnOnce(&mut [Registration], &mut PageTable) -> Output,
) -> Output {
    // SAFETY: only the main thread loads the addon, and a tracker only reads V8's heap.
    REGISTRATIONS.with_borrow_mut(|registrations| unsafe {
        pages::with_page_table(|pages| callback(registrations, pages))
    })
}

/// A collection rewrites pointers, so the differences must be found before it.
extern "C" fn prepare_collection(_: *mut c_void, collection_type: c_int, _: c_int) {
    with_registrations(|registrations, pages| {
        for registration in registrations {
            registration.tracker.scan_objects(pages);
        }
        if collection_type != SCAVENGE {
            pages.unprotect_all_pages();
        }
    });
}

extern "C" fn finish_collection(_: *mut c_void, collection_type: c_int, _: c_int) {
    CLOSURE_READER.with_borrow_mut(|reader| reader.as_mut().map(ClosureReader::forget_contexts));
    with_registrations(|registrations, pages| {
        let mut unmoved_addresses = Vec::new();
        for registration in &mut *registrations {
            let array = registration.read_array();
            let tracker = &mut registration.tracker;
            tracker.follow_moved_objects(array, pages, &mut unmoved_addresses);
        }
        // A scavenge moves every young object, so these are old.
        if collection_type == SCAVENGE {
            pages.add_pages(&unmoved_addresses);
            protect_pages(registrations, pages);
        }
    });
}

/// Begins a new epoch of `pages`.
fn protect_pages(registrations: &mut [Registration], pages: &mut PageTable) {
    SCAN_COUNT.set(0);
    for registration in &mut *registrations {
        registration.tracker.scan_objects(pages);
    }
    pages.protect_pages();
    for registration in registrations {
        registration.tracker.exclude_protected_words(pages);
    }
}

extern "C" fn create_tracker(environment: Environment, info: CallInfo) -> Value {
    let [array] = environment.read_arguments(info);
    let known_maps = KnownMaps {
        heap_number: environment.create_double(0.5).read_tagged().get_map(),
        oddball_type: environment
            .get_undefined()
            .read_tagged()
            .get_instance_type(),
    };
    let registration = Registration {
        environment,
        array: environment.create_reference(array),
        tracker: Tracker::new(known_maps),
    };
    let id = REGISTRATIONS.with_borrow_mut(|registrations| {
        registrations.push(registration);
        registrations.len() - 1
    });
    environment.create_integer(id as i32)
}

extern "C" fn add_object(environment: Environment, info: CallInfo) -> Value {
    let arguments = environment.read_arguments(info);
    let [id, kind] = arguments.map(|value| environment.read_index(value));
    with_registrations(|registrations, _| {
        let registration = &mut registrations[id];
        let array = registration.read_array();
        registration.tracker.add_object(array, OBJECT_KINDS[kind]);
    });
    Value::NONE
}

extern "C" fn take_snapshot(environment: Environment, info: CallInfo) -> Value {
    let arguments = environment.read_arguments(info);
    let [id, index] = arguments.map(|value| environment.read_index(value));
    with_registrations(|registrations, _| {
        let registration = &mut registrations[id];
        let array = registration.read_array();
        registration.tracker.take_snapshot(array, index);
    });
    Value::NONE
}

extern "C" fn update_snapshots(environment: Environment, info: CallInfo) -> Value {
    let arguments = environment.read_arguments(info);
    let [id, count] = arguments.map(|value| environment.read_index(value));
    with_registrations(|registrations, _| {
        let registration = &mut registrations[id];
        let array = registration.read_array();
        for index in 0..count {
            registration.tracker.update_snapshot(array, index);
        }
    });
    Value::NONE
}

extern "C" fn take_dirty_index(environment: Environment, info: CallInfo) -> Value {
    let arguments = environment.read_arguments(info);
    let [id, should_scan] = arguments.map(|value| environment.read_index(value));
    let index = with_registrations(|registrations, pages| {
        if should_scan != 0 {
            registrations[id].tracker.scan_objects(pages);
            if SCAN_COUNT.replace(SCAN_COUNT.get() + 1) >= SCANS_PER_EPOCH {
                protect_pages(registrations, pages);
            }
        }
        let registration = &mut registrations[id];
        let index = registration.tracker.take_dirty_index()?;
        let array = registration.read_array();
        registration.tracker.take_snapshot(array, index);
        Some(index)
    });
    environment.create_integer(index.map_or(-1, |index| index as i32))
}

extern "C" fn make_configurable(environment: Environment, info: CallInfo) -> Value {
    let [object, kind, key] = environment.read_arguments(info);
    let kind = OBJECT_KINDS[environment.read_index(kind)];
    layout::make_configurable(object.read_tagged(), kind, key.read_tagged());
    Value::NONE
}

extern "C" fn learn_closure_layout(environment: Environment, info: CallInfo) -> Value {
    let [closure, captured_class] = environment.read_arguments(info).map(Value::read_tagged);
    CLOSURE_READER.set(ClosureReader::new(closure, captured_class));
    Value::NONE
}

extern "C" fn list_captured_functions(environment: Environment, info: CallInfo) -> Value {
    let [function] = environment.read_arguments(info).map(Value::read_tagged);
    let functions = CLOSURE_READER
        .with_borrow_mut(|reader| Some(reader.as_mut()?.list_captured_functions(function)));
    match functions {
        Some(functions) if !functions.is_empty() => environment.create_array(&functions),
        _ => Value::NONE,
    }
}

extern "C" fn mark_stack(environment: Environment, info: CallInfo) -> Value {
    let [depth_bytes] = environment
        .read_arguments(info)
        .map(|value| environment.read_index(value));
    assert!(MARK_DEPTH_BYTES.contains(&depth_bytes));
    // SAFETY: V8 itself lets the stack grow by 984 KiB.
    STACK_MARKS.set(Some(unsafe { StackMarks::write(depth_bytes) }));
    Value::NONE
}

extern "C" fn is_stack_mark_overwritten(environment: Environment, _: CallInfo) -> Value {
    let is_intact = STACK_MARKS.get().is_none_or(StackMarks::are_intact);
    environment.create_integer(i32::from(!is_intact))
}

extern "C" fn record_protectors(environment: Environment, _: CallInfo) -> Value {
    let undefined = environment.get_undefined().read_tagged();
    // SAFETY: JavaScript has called this function, so an isolate is entered.
    let roots = unsafe { ProtectorRoots::find(node_api::get_isolate_address(), undefined) };
    PROTECTOR_ROOTS.set(Some(roots));
    Value::NONE
}

extern "C" fn restore_protector(_: Environment, _: CallInfo) -> Value {
    if let Some(roots) = PROTECTOR_ROOTS.take() {
        roots.restore_protector();
    }
    Value::NONE
}

/// Node calls it once, in `process.dlopen`.
#[unsafe(no_mangle)]
extern "C" fn napi_register_module_v1(environment: Environment, exports: Value) -> Value {
    node_api::observe_collections(prepare_collection, finish_collection);
    environment.export_function(exports, c"createTracker", create_tracker);
    environment.export_function(exports, c"addObject", add_object);
    environment.export_function(exports, c"takeSnapshot", take_snapshot);
    environment.export_function(exports, c"updateSnapshots", update_snapshots);
    environment.export_function(exports, c"takeDirtyIndex", take_dirty_index);
    environment.export_function(exports, c"makeConfigurable", make_configurable);
    environment.export_function(exports, c"learnClosureLayout", learn_closure_layout);
    environment.export_function(exports, c"listCapturedFunctions", list_captured_functions);
    environment.export_function(exports, c"markStack", mark_stack);
    environment.export_function(
        exports,
        c"isStackMarkOverwritten",
        is_stack_mark_overwritten,
    );
    environment.export_function(exports, c"recordProtectors", record_protectors);
    environment.export_function(exports, c"restoreProtector", restore_protector);
    exports
}
