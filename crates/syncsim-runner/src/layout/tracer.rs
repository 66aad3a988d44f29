//! A deserializer that generates sample values and records each field that a type reads.
//!
//! serde-reflection does the same, but rejects a generic type with several instances, such as
//! `Distribution<T>`.

use std::collections::BTreeMap;

use serde::de::value::Error;
use serde::de::{
    DeserializeSeed, EnumAccess, IntoDeserializer, MapAccess, SeqAccess, VariantAccess, Visitor,
};
use serde::{Deserialize, Deserializer};

use super::{Definition, Field, Shape, Variant};

const UNIT: Shape = Shape::Fixed(0);

#[derive(Default)]
struct Tracer {
    definitions: BTreeMap<String, Definition>,
    /// By enum name, the number of leading variants in which nothing is left to trace.
    traced_variant_counts: BTreeMap<String, usize>,
    /// Incremented whenever a sample contains an enum with variants that are left to trace.
    incomplete_enum_count: usize,
    /// A stack: deserializing a value pushes its shape.
    shapes: Vec<Shape>,
}

/// Returns the definitions of `T` and of every type inside it.
pub(super) fn trace_type<T: Deserialize<'static>>() -> BTreeMap<String, Definition> {
    let mut tracer = Tracer::default();
    loop {
        tracer.incomplete_enum_count = 0;
        T::deserialize(&mut tracer).expect("a protocol type accepts the sample values");
        if tracer.incomplete_enum_count == 0 {
            return tracer.definitions;
        }
    }
}

/// Returns the name of `T` and its type arguments, without module paths and lifetimes.
fn get_type_name<T>() -> String {
    let full_name = std::any::type_name::<T>().replace("<'_>", "");
    let parts = full_name.split_inclusive(['<', ' ']);
    parts.filter_map(|part| part.rsplit(':').next()).collect()
}

impl Tracer {
    fn pop_shape(&mut self) -> Shape {
        self.shapes.pop().expect("the visitor read a value")
    }

    fn visit_elements<'de, V: Visitor<'de>>(
        &mut self,
        count: usize,
        visitor: V,
    ) -> Result<(V::Value, Vec<Shape>), Error> {
        let start = self.shapes.len();
        let value = visitor.visit_seq(Elements(self, count))?;
        Ok((value, self.shapes.split_off(start)))
    }

    fn visit_struct<'de, V: Visitor<'de>>(
        &mut self,
        type_name: String,
        field_names: &[&str],
        visitor: V,
    ) -> Result<V::Value, Error> {
        let (value, shapes) = self.visit_elements(field_names.len(), visitor)?;
        if !self.definitions.contains_key(&type_name) {
            assert_eq!(shapes.len(), field_names.len(), "{type_name} has an alias");
            let fields = field_names.iter().zip(shapes).map(|(&name, shape)| Field {
                name: name.into(),
                shape,
                default: None,
            });
            let definition = Definition::Struct(fields.collect());
            self.definitions.insert(type_name.clone(), definition);
        }
        self.shapes.push(Shape::Named(type_name));
        Ok(value)
    }
}

macro_rules! trace_primitives {
    ($($shape:expr => $($method:ident: $visit:ident($($value:expr)?)),+;)*) => {$($(
        fn $method<V: Visitor<'de>>(self, visitor: V) -> Result<V::Value, Error> {
            self.shapes.push($shape);
            visitor.$visit($($value)?)
        }
    )+)*};
}

impl<'de> Deserializer<'de> for &mut Tracer {
    type Error = Error;

    trace_primitives! {
        UNIT => deserialize_unit: visit_unit();
        Shape::Fixed(1) => deserialize_bool: visit_bool(true), deserialize_u8: visit_u8(1);
        Shape::Fixed(4) => deserialize_f32: visit_f32(1.0);
        Shape::Fixed(8) => deserialize_f64: visit_f64(1.0);
        Shape::Unsigned => deserialize_u16: visit_u16(1), deserialize_u32: visit_u32(1),
            deserialize_u64: visit_u64(1), deserialize_u128: visit_u128(1);
        Shape::Signed => deserialize_i16: visit_i16(1), deserialize_i32: visit_i32(1),
            deserialize_i64: visit_i64(1);
        Shape::Bytes => deserialize_str: visit_borrowed_str("text"),
            deserialize_string: visit_borrowed_str("text"),
            deserialize_bytes: visit_borrowed_bytes(b"bytes");
    }

    serde::forward_to_deserialize_any! { i8 char byte_buf unit_struct identifier ignored_any }

    fn deserialize_any<V: Visitor<'de>>(self, _: V) -> Result<V::Value, Error> {
        panic!("a layout cannot describe {}", get_type_name::<V::Value>())
    }

    fn is_human_readable(&self) -> bool {
        false
    }

    fn deserialize_option<V: Visitor<'de>>(self, visitor: V) -> Result<V::Value, Error> {
        let value = visitor.visit_some(&mut *self)?;
        let content = self.pop_shape();
        self.shapes.push(Shape::Option(content.into()));
        Ok(value)
    }

    fn deserialize_seq<V: Visitor<'de>>(self, visitor: V) -> Result<V::Value, Error> {
        let value = visitor.visit_seq(Elements(self, 1))?;
        let shape = match self.pop_shape() {
            Shape::Fixed(1) => Shape::Bytes,
            element => Shape::Sequence(element.into()),
        };
        self.shapes.push(shape);
        Ok(value)
    }

    fn deserialize_map<V: Visitor<'de>>(self, visitor: V) -> Result<V::Value, Error> {
        let map = visitor.visit_map(Elements(self, 1))?;
        let value = self.pop_shape();
        let key = self.pop_shape();
        self.shapes.push(Shape::Map(key.into(), value.into()));
        Ok(map)
    }

    fn deserialize_tuple<V: Visitor<'de>>(
        self,
        length: usize,
        visitor: V,
    ) -> Result<V::Value, Error> {
        let (value, shapes) = self.visit_elements(length, visitor)?;
        self.shapes.push(Shape::Tuple(shapes));
        Ok(value)
    }

    fn deserialize_tuple_struct<V: Visitor<'de>>(
        self,
        _: &str,
        length: usize,
        visitor: V,
    ) -> Result<V::Value, Error> {
        self.deserialize_tuple(length, visitor)
    }

    fn deserialize_newtype_struct<V: Visitor<'de>>(
        self,
        _: &str,
        visitor: V,
    ) -> Result<V::Value, Error> {
        visitor.visit_newtype_struct(self)
    }

    /// A struct that serde renames to `Enum::variant` is described as the content of that variant.
    fn deserialize_struct<V: Visitor<'de>>(
        self,
        name: &str,
        fields: &'static [&'static str],
        visitor: V,
    ) -> Result<V::Value, Error> {
        let type_name = match name.contains("::") {
            true => name.to_owned(),
            false => get_type_name::<V::Value>(),
        };
        self.visit_struct(type_name, fields, visitor)
    }

    /// Samples the first variant in which something is left to trace.
    fn deserialize_enum<V: Visitor<'de>>(
        self,
        _: &str,
        variant_names: &'static [&'static str],
        visitor: V,
    ) -> Result<V::Value, Error> {
        let type_name = get_type_name::<V::Value>();
        let traced_count = (self.traced_variant_counts.get(&type_name)).map_or(0, |&count| count);
        let index = traced_count % variant_names.len();
        let previous_incomplete_count = self.incomplete_enum_count;
        let value = visitor.visit_enum(VariantTracer {
            tracer: self,
            index,
            type_name: &type_name,
            name: variant_names[index],
        })?;
        let content = self.pop_shape();
        if traced_count < variant_names.len() {
            let is_traced = self.incomplete_enum_count == previous_incomplete_count;
            let traced_count = traced_count + usize::from(is_traced);
            (self.traced_variant_counts).insert(type_name.clone(), traced_count);
            self.incomplete_enum_count += usize::from(traced_count < variant_names.len());
            let entry = self.definitions.entry(type_name.clone());
            if let Definition::Enum(variants) = entry.or_insert(Definition::Enum(Vec::new()))
                && variants.len() == index
            {
                let name = variant_names[index].into();
                variants.push(Variant { name, content });
            }
        }
        self.shapes.push(Shape::Named(type_name));
        Ok(value)
    }
}

/// A sequence or map with this many remaining elements.
struct Elements<'a>(&'a mut Tracer, usize);

impl<'de> SeqAccess<'de> for Elements<'_> {
    type Error = Error;

    fn next_element_seed<S: DeserializeSeed<'de>>(
        &mut self,
        seed: S,
    ) -> Result<Option<S::Value>, Error> {
        if self.1 == 0 {
            return Ok(None);
        }
        self.1 -= 1;
        seed.deserialize(&mut *self.0).map(Some)
    }
}

impl<'de> MapAccess<'de> for Elements<'_> {
    type Error = Error;

    fn next_key_seed<S: DeserializeSeed<'de>>(
        &mut self,
        seed: S,
    ) -> Result<Option<S::Value>, Error> {
        self.next_element_seed(seed)
    }

    fn next_value_seed<S: DeserializeSeed<'de>>(&mut self, seed: S) -> Result<S::Value, Error> {
        seed.deserialize(&mut *self.0)
    }
}

struct VariantTracer<'a> {
    tracer: &'a mut Tracer,
    index: usize,
    type_name: &'a str,
    name: &'a str,
}

impl<'de> EnumAccess<'de> for VariantTracer<'_> {
    type Error = Error;
    type Variant = Self;

    fn variant_seed<S: DeserializeSeed<'de>>(self, seed: S) -> Result<(S::Value, Self), Error> {
        Ok((seed.deserialize(self.index.into_deserializer())?, self))
    }
}

impl<'de> VariantAccess<'de> for VariantTracer<'_> {
    type Error = Error;

    fn unit_variant(self) -> Result<(), Error> {
        self.tracer.shapes.push(UNIT);
        Ok(())
    }

    fn newtype_variant_seed<S: DeserializeSeed<'de>>(self, seed: S) -> Result<S::Value, Error> {
        seed.deserialize(self.tracer)
    }

    fn tuple_variant<V: Visitor<'de>>(self, length: usize, visitor: V) -> Result<V::Value, Error> {
        self.tracer.deserialize_tuple(length, visitor)
    }

    fn struct_variant<V: Visitor<'de>>(
        self,
        fields: &'static [&'static str],
        visitor: V,
    ) -> Result<V::Value, Error> {
        let type_name = format!("{}::{}", self.type_name, self.name);
        self.tracer.visit_struct(type_name, fields, visitor)
    }
}
