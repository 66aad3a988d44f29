//! The identifier of a call in the messages of a remote engine.

macro_rules! define_call_enum {
    (
        $($section:ident { $($(#[$doc:meta])* fn $name:ident $parameters:tt $(-> $result:ty)?;)* })*
        [custom: $($custom_name:ident),*]
    ) => {
        /// A call of `Context`. Only its name is stable across releases, and its index is not.
        #[derive(Clone, Copy, Debug, PartialEq, Eq)]
        #[allow(non_camel_case_types, missing_docs, reason = "a variant has the name of its method")]
        pub enum Call {
            $($($name,)*)*
            $($custom_name,)*
        }

        impl Call {
            /// Every call, by index.
            pub const ALL: &[Self] = &[$($(Self::$name,)*)* $(Self::$custom_name,)*];

            /// Returns the name of the call's method.
            pub fn get_name(self) -> &'static str {
                const NAMES: &[&str] = &[$($(stringify!($name),)*)* $(stringify!($custom_name),)*];
                NAMES[self as usize]
            }

            /// Returns `None` for a call of a later release.
            pub fn from_name(name: &str) -> Option<Self> {
                Self::ALL.iter().copied().find(|call| call.get_name() == name)
            }
        }
    };
}

crate::with_declared_calls!(define_call_enum);
