//! A deserializer that generates sample values and records each field that a type reads.
//!
//! serde-reflection does the same, but rejects a generic type with several instances, such as
//! `Distribution<T>`.

use std::cell::RefCell;
use std::collections::{BTreeMap, BTreeSet};
use std::fmt;

use serde::de::value::{Error, MapDeserializer, SeqDeserializer};
use serde::de::{DeserializeSeed, EnumAccess, IntoDeserializer, VariantAccess, Visitor};
use serde::{Deserialize, Deserializer, Serialize};
use syncsim_core::runner::protocol::append_message;

const SAMPLE_COUNT: usize = 1_000;

/// The fields of some messages, and the encoding of their sample values.
#[derive(Default)]
pub struct Layout {
    /// The lines of the variants that are never sampled. Each must be at the end of its enum.
    omitted_lines: &'static [&'static str],
    lines: RefCell<BTreeSet<String>>,
    /// By enum name. Each sample of an enum is its next variant.
    enum_usage: RefCell<BTreeMap<String, EnumUsage>>,
    encoded_samples: Vec<u8>,
}

#[derive(Default)]
struct EnumUsage {
    sample_count: usize,
    variant_count: usize,
}

impl Layout {
    pub fn omit_variants(omitted_lines: &'static [&'static str]) -> Self {
        Self {
            omitted_lines,
            ..Self::default()
        }
    }

    pub fn get_lines(&self) -> BTreeSet<String> {
        self.lines.borrow().clone()
    }

    pub fn add_message<T: Serialize + Deserialize<'static>>(&mut self) {
        for _ in 0..SAMPLE_COUNT {
            let tracer = Tracer {
                layout: self,
                path: "message".into(),
            };
            let sample = T::deserialize(tracer).expect("the message accepts the sample values");
            append_message(&mut self.encoded_samples, &sample);
        }
    }
}

impl fmt::Display for Layout {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        for (name, usage) in self.enum_usage.borrow().iter() {
            assert!(
                usage.sample_count >= usage.variant_count,
                "SAMPLE_COUNT is too low to reach every variant of {name}"
            );
        }
        writeln!(
            formatter,
            "sample digest: {}",
            blake3::hash(&self.encoded_samples)
        )?;
        (self.lines.borrow().iter()).try_for_each(|line| writeln!(formatter, "{line}"))
    }
}

/// Returns the name of `T` and its type arguments, without module paths and lifetimes.
fn get_type_name<T>() -> String {
    let full_name = std::any::type_name::<T>().replace("<'_>", "");
    let parts = full_name.split_inclusive(['<', ' ']);
    parts.filter_map(|part| part.rsplit("::").next()).collect()
}

struct Tracer<'a> {
    layout: &'a Layout,
    /// The enclosing type, variant and field.
    path: String,
}

impl Tracer<'_> {
    fn record_type(&self, type_name: &str) {
        self.layout
            .lines
            .borrow_mut()
            .insert(format!("{}: {type_name}", self.path));
    }

    fn create_child(&self, suffix: &str) -> Self {
        Self {
            layout: self.layout,
            path: format!("{}{suffix}", self.path),
        }
    }

    /// Records a reference to the named type `T`, and returns the tracer of its definition.
    fn enter_type<T>(mut self) -> Self {
        let name = get_type_name::<T>();
        self.record_type(&name);
        self.path = name;
        self
    }

    fn visit_elements<'de, V: Visitor<'de>>(
        self,
        suffixes: impl Iterator<Item = String>,
        visitor: V,
    ) -> Result<V::Value, Error> {
        visitor.visit_seq(SeqDeserializer::new(
            suffixes.map(|suffix| self.create_child(&suffix)),
        ))
    }
}

macro_rules! trace_primitives {
    ($($name:literal: $method:ident => $visit:ident($value:expr),)*) => {$(
        fn $method<V: Visitor<'de>>(self, visitor: V) -> Result<V::Value, Error> {
            self.record_type($name);
            visitor.$visit($value)
        }
    )*};
}

impl<'de> Deserializer<'de> for Tracer<'_> {
    type Error = Error;

    // 300 needs two bytes as a varint, and is a valid probability and exponent.
    trace_primitives! {
        "bool": deserialize_bool => visit_bool(true),
        "u8": deserialize_u8 => visit_u8(200),
        "u16": deserialize_u16 => visit_u16(300),
        "u32": deserialize_u32 => visit_u32(300),
        "u64": deserialize_u64 => visit_u64(300),
        "u128": deserialize_u128 => visit_u128(300),
        "i32": deserialize_i32 => visit_i32(-300),
        "i64": deserialize_i64 => visit_i64(-300),
        "string": deserialize_str => visit_borrowed_str("text"),
        "string": deserialize_string => visit_borrowed_str("text"),
        "bytes": deserialize_bytes => visit_borrowed_bytes(b"bytes"),
    }

    serde::forward_to_deserialize_any! {
        i8 i16 f32 f64 char byte_buf unit unit_struct tuple_struct identifier ignored_any
    }

    fn deserialize_any<V: Visitor<'de>>(self, _: V) -> Result<V::Value, Error> {
        panic!("the tracer does not support the type of {}", self.path)
    }

    fn is_human_readable(&self) -> bool {
        false
    }

    fn deserialize_option<V: Visitor<'de>>(self, visitor: V) -> Result<V::Value, Error> {
        visitor.visit_some(self.create_child("?"))
    }

    fn deserialize_seq<V: Visitor<'de>>(self, visitor: V) -> Result<V::Value, Error> {
        self.visit_elements(std::iter::once("[]".into()), visitor)
    }

    fn deserialize_map<V: Visitor<'de>>(self, visitor: V) -> Result<V::Value, Error> {
        let entry = (self.create_child("{key}"), self.create_child("{value}"));
        visitor.visit_map(MapDeserializer::new(std::iter::once(entry)))
    }

    fn deserialize_tuple<V: Visitor<'de>>(
        self,
        length: usize,
        visitor: V,
    ) -> Result<V::Value, Error> {
        self.visit_elements((0..length).map(|index| format!(".{index:02}")), visitor)
    }

    fn deserialize_newtype_struct<V: Visitor<'de>>(
        self,
        _: &str,
        visitor: V,
    ) -> Result<V::Value, Error> {
        visitor.visit_newtype_struct(self)
    }

    fn deserialize_struct<V: Visitor<'de>>(
        self,
        _: &str,
        fields: &'static [&'static str],
        visitor: V,
    ) -> Result<V::Value, Error> {
        self.enter_type::<V::Value>()
            .struct_variant(fields, visitor)
    }

    fn deserialize_enum<V: Visitor<'de>>(
        self,
        _: &str,
        variants: &'static [&'static str],
        visitor: V,
    ) -> Result<V::Value, Error> {
        let definition = self.enter_type::<V::Value>();
        let is_omitted = |index: usize| {
            let prefix = format!("{}::{index:02}_", definition.path);
            (definition.layout.omitted_lines.iter()).any(|line| line.starts_with(&prefix))
        };
        let variant_count = (0..variants.len()).take_while(|&index| !is_omitted(index));
        let variants = &variants[..variant_count.count()];
        let index = {
            let mut enum_usage = definition.layout.enum_usage.borrow_mut();
            let usage = enum_usage.entry(definition.path.clone()).or_default();
            usage.variant_count = variants.len();
            usage.sample_count += 1;
            usage.sample_count % variants.len()
        };
        let content = definition.create_child(&format!("::{index:02}_{}", variants[index]));
        visitor.visit_enum(Variant { index, content })
    }
}

impl IntoDeserializer<'_> for Tracer<'_> {
    type Deserializer = Self;

    fn into_deserializer(self) -> Self {
        self
    }
}

struct Variant<'a> {
    index: usize,
    content: Tracer<'a>,
}

impl<'de, 'a> EnumAccess<'de> for Variant<'a> {
    type Error = Error;
    type Variant = Tracer<'a>;

    fn variant_seed<S: DeserializeSeed<'de>>(
        self,
        seed: S,
    ) -> Result<(S::Value, Tracer<'a>), Error> {
        Ok((
            seed.deserialize(self.index.into_deserializer())?,
            self.content,
        ))
    }
}

impl<'de> VariantAccess<'de> for Tracer<'_> {
    type Error = Error;

    fn unit_variant(self) -> Result<(), Error> {
        self.record_type("()");
        Ok(())
    }

    fn newtype_variant_seed<S: DeserializeSeed<'de>>(self, seed: S) -> Result<S::Value, Error> {
        seed.deserialize(self)
    }

    fn tuple_variant<V: Visitor<'de>>(self, length: usize, visitor: V) -> Result<V::Value, Error> {
        self.deserialize_tuple(length, visitor)
    }

    fn struct_variant<V: Visitor<'de>>(
        self,
        fields: &'static [&'static str],
        visitor: V,
    ) -> Result<V::Value, Error> {
        let suffixes =
            (fields.iter().enumerate()).map(|(index, name)| format!(".{index:02}_{name}"));
        self.visit_elements(suffixes, visitor)
    }
}
