//! Queries through glibc's DNS resolver alone, whose status no other source of `nsswitch.conf` overwrites.

use std::{ffi::CStr, io, net::IpAddr, sync::LazyLock};

use libc::{AF_INET, c_char, c_int, c_void};

use super::family_lookup::__h_errno_location;

type QueryFunction = unsafe extern "C" fn(*const c_char, c_int, c_int, *mut u8, c_int) -> c_int;

const CLASS_INTERNET: c_int = 1;
const TYPE_A: u16 = 1;
const TYPE_AAAA: u16 = 28;
/// The values of `h_errno` that are definite.
const HOST_NOT_FOUND: c_int = 1;
const NO_DATA: c_int = 4;

/// Before glibc 2.34, `res_query` has another symbol and is in another library, so it cannot be linked for all versions.
#[expect(unsafe_code, reason = "the standard library cannot load a symbol")]
fn load_query_function() -> Option<QueryFunction> {
    // SAFETY: both symbols have the type `QueryFunction`. The library is never closed, and a null handle is `RTLD_DEFAULT`.
    unsafe {
        let library = libc::dlopen(c"libresolv.so.2".as_ptr(), libc::RTLD_LAZY);
        [(libc::RTLD_DEFAULT, c"res_query"), (library, c"__res_query")].into_iter().find_map(
            |(handle, symbol)| {
                std::mem::transmute::<*mut c_void, Option<QueryFunction>>(libc::dlsym(
                    handle,
                    symbol.as_ptr(),
                ))
            },
        )
    }
}

/// Returns the addresses of the absolute `name` in `family`. A definite failure gives none. Any other is an error.
#[expect(unsafe_code, reason = "the standard library cannot send a DNS query")]
pub(super) fn query_addresses(name: &CStr, family: c_int) -> io::Result<Vec<IpAddr>> {
    static QUERY_FUNCTION: LazyLock<Option<QueryFunction>> = LazyLock::new(load_query_function);
    // `res_query` reports an invalid name like a name server's error.
    let Some(send_query) = QUERY_FUNCTION.filter(|_| is_valid_name(&name.to_string_lossy())) else {
        return Ok(Vec::new());
    };
    let record_type = if family == AF_INET { TYPE_A } else { TYPE_AAAA };
    let mut response = vec![0; u16::MAX.into()];
    // SAFETY: `name` and `response` outlive the call, which gets the length of `response`. Its state and `h_errno` are thread-local.
    let (length, host_error) = unsafe {
        let length = send_query(
            name.as_ptr(),
            CLASS_INTERNET,
            record_type.into(),
            response.as_mut_ptr(),
            u16::MAX.into(),
        );
        (length, __h_errno_location().replace(0))
    };
    convert_response(usize::try_from(length).ok().and_then(|length| response.get(..length)).ok_or(host_error))
}

fn is_valid_name(name: &str) -> bool {
    let name = name.strip_suffix('.').unwrap_or(name);
    name.len() <= 253 && name.split('.').all(|label| (1..=63).contains(&label.len()))
}

/// `response` is a DNS message, or the value of `h_errno`.
fn convert_response(response: Result<&[u8], c_int>) -> io::Result<Vec<IpAddr>> {
    match response {
        Err(HOST_NOT_FOUND | NO_DATA) => Ok(Vec::new()),
        _ => (response.ok().and_then(parse_addresses))
            .ok_or_else(|| io::Error::new(io::ErrorKind::TimedOut, "the DNS query failed temporarily")),
    }
}

/// Returns the addresses in the answer section of `message`, or `None` if it is malformed.
fn parse_addresses(message: &[u8]) -> Option<Vec<IpAddr>> {
    let read_integer = |offset: usize| Some(u16::from_be_bytes(*message.get(offset..)?.first_chunk()?));
    let skip_name = |mut offset: usize| loop {
        match *message.get(offset)? {
            0 => return Some(offset + 1),
            0xc0.. => return Some(offset + 2),
            length => offset += 1 + usize::from(length),
        }
    };
    // RFC 1035, section 4.1, has these offsets.
    let (mut offset, mut addresses) = (12, Vec::new());
    for _ in 0..read_integer(4)? {
        offset = skip_name(offset)? + 4;
    }
    for _ in 0..read_integer(6)? {
        let type_offset = skip_name(offset)?;
        offset = type_offset + 10 + usize::from(read_integer(type_offset + 8)?);
        let data = message.get(type_offset + 10..offset)?;
        match read_integer(type_offset)? {
            TYPE_A => addresses.push(<[u8; 4]>::try_from(data).ok()?.into()),
            TYPE_AAAA => addresses.push(<[u8; 16]>::try_from(data).ok()?.into()),
            _ => {}
        }
    }
    Some(addresses)
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn only_a_definite_response_confirms_a_missing_name() {
        assert!(load_query_function().is_some());
        for host_error in -1..=4 {
            let expected =
                if matches!(host_error, 1 | 4) { Ok(Vec::new()) } else { Err(io::ErrorKind::TimedOut) };
            assert_eq!(convert_response(Err(host_error)).map_err(|error| error.kind()), expected);
        }
    }

    #[test]
    fn a_response_gives_the_addresses_after_an_alias_unless_it_is_truncated() {
        let message = b"\0\0\x81\x80\0\x01\0\x02\0\0\0\0\x01n\0\0\x01\0\x01\
            \xc0\x0c\0\x05\0\x01\0\0\0\0\0\x04\x02ab\0\
            \x02ab\0\0\x01\0\x01\0\0\0\0\0\x04\xc0\0\x02\x07";
        assert_eq!(convert_response(Ok(message)).unwrap(), [IpAddr::from([192, 0, 2, 7])]);
        assert!((0..message.len()).all(|length| convert_response(Ok(&message[..length])).is_err()));
    }
}
