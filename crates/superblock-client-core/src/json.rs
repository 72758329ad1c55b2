//! The JSON form of results whose fields differ from those of their types.

/// Serializes a map with the given `name: value` entries, in their order, and returns the serializer's result.
#[macro_export]
#[doc(hidden)]
macro_rules! serialize_fields {
    ($serializer:expr, { $($name:ident: $value:expr,)* }) => {{
        use serde::ser::SerializeMap;
        let mut map = $serializer.serialize_map(None)?;
        $(map.serialize_entry(stringify!($name), &$value)?;)*
        map.end()
    }};
}
