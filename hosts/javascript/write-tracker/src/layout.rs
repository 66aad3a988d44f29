//! The layout of V8's objects, without pointer compression. It is that of Node 20 to 24, and the
//! host tests it before it runs engine code.
//!
//! No function here may run concurrently with JavaScript or with the garbage collector.

use std::ptr;

pub const WORD_BYTES: usize = size_of::<usize>();

/// The map, the backing store of the properties, and that of the elements.
pub const OBJECT_HEADER_WORDS: usize = 3;
/// The map and the length of a backing store.
const ARRAY_HEADER_WORDS: usize = 2;
const PROPERTIES_INDEX: usize = 1;
const ELEMENTS_INDEX: usize = 2;
const ARRAY_LENGTH_INDEX: usize = 3;
const PROXY_TARGET_INDEX: usize = 2;
/// Only a function with the property `prototype` has this word.
const FUNCTION_PROTOTYPE_INDEX: usize = 7;
/// The rest of the length field of a `PropertyArray` is the identity hash of its owner.
const PROPERTY_ARRAY_LENGTH_MASK: usize = 1023;
const PROPERTY_CELL_WORDS: u8 = 5;
/// The attributes and the value of a global variable, in its `PropertyCell`.
const PROPERTY_CELL_INDEXES: [usize; 2] = [2, 3];

/// Its first byte is the size of an instance, and the next the index of the first in-object property.
/// Its upper half starts with the instance type.
const MAP_SIZES_INDEX: usize = 1;
const MAP_FLAGS_INDEX: usize = 2;
const MAP_PROTOTYPE_INDEX: usize = 3;
const MAP_DESCRIPTORS_INDEX: usize = 5;
const OWN_DESCRIPTOR_COUNT_SHIFT: usize = 10;
const OWN_DESCRIPTOR_COUNT_MASK: usize = 1023;
const IS_PROTOTYPE_FLAG: usize = 1 << 20;
const IS_DICTIONARY_FLAG: usize = 1 << 21;

/// A `DescriptorArray` has a header of three words, and then a key, details and a value for each property.
const DESCRIPTOR_WORDS: usize = 3;
/// `DONT_DELETE`, in the small integer that has the details of a property.
const NON_CONFIGURABLE_FLAG: usize = 1 << 36;

/// Mirrors `ObjectKind` of write-tracker.ts.
#[derive(Clone, Copy, PartialEq)]
pub enum ObjectKind {
    Ordinary,
    Function,
    Array,
    /// A proxy whose target is a function.
    FunctionProxy,
    /// The `globalThis` of a context of Node 20.
    Global,
}

/// A pointer to an object in V8's heap, or a small integer.
#[derive(Clone, Copy, PartialEq)]
#[repr(transparent)]
pub struct Tagged(pub usize);

/// # Safety
///
/// `address` must be that of a word in V8's heap.
pub unsafe fn read_word(address: usize) -> usize {
    // SAFETY: guaranteed by the caller.
    unsafe { ptr::with_exposed_provenance::<usize>(address).read_volatile() }
}

impl Tagged {
    pub fn is_object(self) -> bool {
        self.0 & 3 == 1
    }

    fn get_address(self, index: usize) -> usize {
        debug_assert!(self.is_object());
        self.0 - 1 + index * WORD_BYTES
    }

    pub fn read_field(self, index: usize) -> Tagged {
        // SAFETY: each `Tagged` comes from a handle or from a field of a live object, and each caller
        // takes `index` from the layout of that object.
        Tagged(unsafe { read_word(self.get_address(index)) })
    }

    /// Replaces one small integer by another, which needs no write barrier.
    pub fn write_small_integer(self, index: usize, value: Tagged) {
        assert!(!self.read_field(index).is_object() && !value.is_object());
        let pointer = ptr::with_exposed_provenance_mut::<usize>(self.get_address(index));
        // SAFETY: as in `read_field`.
        unsafe { pointer.write_volatile(value.0) };
    }

    /// Returns true if this object has the fixed size of a `PropertyCell`.
    pub fn is_like_cell(self) -> bool {
        self.get_map().read_field(MAP_SIZES_INDEX).0.to_le_bytes()[0] == PROPERTY_CELL_WORDS
    }

    pub fn get_map(self) -> Tagged {
        self.read_field(0)
    }

    pub fn get_instance_type(self) -> u16 {
        (self.get_map().read_field(MAP_SIZES_INDEX).0 >> 32) as u16
    }

    fn has_map_flag(self, flag: usize) -> bool {
        self.get_map().read_field(MAP_FLAGS_INDEX).0 & flag != 0
    }

    /// Returns the length field of a backing store.
    pub fn get_length(self) -> usize {
        self.read_field(1).0 >> 32
    }

    /// `self` must be an array of objects without holes, and with more than `index` elements.
    pub fn get_element(self, index: usize) -> Tagged {
        let elements = self.read_field(ELEMENTS_INDEX);
        assert!(index < elements.get_length());
        elements.read_field(ARRAY_HEADER_WORDS + index)
    }
}

/// What values are recognized by.
#[derive(Clone, Copy)]
pub struct KnownMaps {
    /// It is in V8's read-only space, and never moves.
    pub heap_number: Tagged,
    /// The instance type of `undefined`.
    pub oddball_type: u16,
}

/// Collects the address of each word that has the prototype, the extensibility or an own property of an object.
pub struct WordCollector<'a> {
    pub known_maps: KnownMaps,
    pub addresses: &'a mut Vec<usize>,
}

impl WordCollector<'_> {
    pub fn add_object(&mut self, object: Tagged, kind: ObjectKind) {
        match kind {
            ObjectKind::FunctionProxy => {
                let target = object.read_field(PROXY_TARGET_INDEX);
                self.add_object(target, ObjectKind::Function);
            }
            // `globalThis` forwards to a hidden prototype, which has a cell for each variable.
            ObjectKind::Global => {
                let global = object.get_map().read_field(MAP_PROTOTYPE_INDEX);
                self.add_header_and_stores(global);
                self.add_property_cells(global.read_field(PROPERTIES_INDEX));
            }
            _ => {
                self.add_header_and_stores(object);
                self.add_inline_fields(object, kind);
            }
        }
    }

    fn add_header_and_stores(&mut self, object: Tagged) {
        let header = (0..OBJECT_HEADER_WORDS).map(|index| object.get_address(index));
        self.addresses.extend(header);
        // An object without that store has its identity hash there.
        let properties = object.read_field(PROPERTIES_INDEX);
        if properties.is_object() {
            let mut length = properties.get_length();
            if !object.has_map_flag(IS_DICTIONARY_FLAG) {
                length &= PROPERTY_ARRAY_LENGTH_MASK;
            }
            (0..length).for_each(|index| self.add_field(properties, ARRAY_HEADER_WORDS + index));
        }
        // These may be unboxed doubles, and V8 never overwrites a boxed one among them.
        let elements = object.read_field(ELEMENTS_INDEX);
        let indexes = ARRAY_HEADER_WORDS..ARRAY_HEADER_WORDS + elements.get_length();
        let addresses = indexes.map(|index| elements.get_address(index));
        self.addresses.extend(addresses);
    }

    fn add_inline_fields(&mut self, object: Tagged, kind: ObjectKind) {
        let sizes = object.get_map().read_field(MAP_SIZES_INDEX).0.to_le_bytes();
        let (word_count, first_index) = (usize::from(sizes[0]), usize::from(sizes[1]));
        (first_index..word_count).for_each(|index| self.add_field(object, index));
        if kind == ObjectKind::Array {
            self.addresses.push(object.get_address(ARRAY_LENGTH_INDEX));
        } else if kind == ObjectKind::Function && first_index > FUNCTION_PROTOTYPE_INDEX {
            let address = object.get_address(FUNCTION_PROTOTYPE_INDEX);
            self.addresses.push(address);
        }
    }

    /// V8 overwrites the box of a field that has only held numbers.
    fn add_field(&mut self, owner: Tagged, index: usize) {
        self.addresses.push(owner.get_address(index));
        let value = owner.read_field(index);
        if value.is_object() && value.get_map() == self.known_maps.heap_number {
            self.addresses.push(value.get_address(1));
        }
    }

    /// An unused entry of `dictionary` is `undefined` or the hole, which are oddballs.
    fn add_property_cells(&mut self, dictionary: Tagged) {
        for index in 0..dictionary.get_length() {
            let entry = dictionary.read_field(ARRAY_HEADER_WORDS + index);
            if entry.is_object() && entry.get_instance_type() != self.known_maps.oddball_type {
                let addresses = PROPERTY_CELL_INDEXES.map(|index| entry.get_address(index));
                self.addresses.extend(addresses);
            }
        }
    }
}

/// Returns the array and the index of the details of the named property `key`, unless other objects share them.
fn find_property_details(object: Tagged, key: Tagged) -> Option<(Tagged, usize)> {
    if object.has_map_flag(IS_DICTIONARY_FLAG) {
        let dictionary = object.read_field(PROPERTIES_INDEX);
        // Each entry is a key, a value and details. The last one ends the dictionary.
        let end = ARRAY_HEADER_WORDS + dictionary.get_length();
        let mut indexes = (ARRAY_HEADER_WORDS..end - 2).rev().step_by(3);
        let index = indexes.find(|&index| dictionary.read_field(index) == key)?;
        return Some((dictionary, index + 2));
    }
    // Only a prototype has a map and descriptors of its own.
    if !object.has_map_flag(IS_PROTOTYPE_FLAG) {
        return None;
    }
    let map = object.get_map();
    let flags = map.read_field(MAP_FLAGS_INDEX).0;
    let count = (flags >> OWN_DESCRIPTOR_COUNT_SHIFT) & OWN_DESCRIPTOR_COUNT_MASK;
    let descriptors = map.read_field(MAP_DESCRIPTORS_INDEX);
    let mut indexes = (1..=count).map(|number| number * DESCRIPTOR_WORDS);
    let index = indexes.find(|&index| descriptors.read_field(index) == key)?;
    Some((descriptors, index + 1))
}

/// Makes the property `key` of `object` configurable, which JavaScript cannot do. It has no
/// effect unless `object` is a dictionary or a prototype. The caller must delete the property next, which
/// invalidates the code that has relied on it.
pub fn make_configurable(object: Tagged, kind: ObjectKind, key: Tagged) {
    let object = match kind {
        ObjectKind::FunctionProxy => object.read_field(PROXY_TARGET_INDEX),
        _ => object,
    };
    if let Some((array, index)) = find_property_details(object, key) {
        let details = array.read_field(index).0;
        array.write_small_integer(index, Tagged(details & !NON_CONFIGURABLE_FLAG));
    }
}
