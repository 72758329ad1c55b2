//! Divides the process's file descriptors, so that no number of connections leaves the store without one.

/// The descriptors that clients cannot take. Those of [`fit_reserved_count`] add up to 896, and
/// the rest are for files, outbound peers and runtimes.
const RESERVED_COUNT: usize = 1024;

/// Raises the limit as far as the operating system permits, and returns it.
fn raise_descriptor_limit() -> usize {
    match rlimit::increase_nofile_limit(u64::MAX) {
        Ok(limit) => usize::try_from(limit).unwrap_or(usize::MAX),
        Err(error) => {
            tracing::warn!(%error, "cannot raise the descriptor limit");
            RESERVED_COUNT
        }
    }
}

static DESCRIPTOR_LIMIT: std::sync::LazyLock<usize> = std::sync::LazyLock::new(raise_descriptor_limit);

/// Returns the shares of `descriptor_limit` for client connections, and for the relay's sockets in each direction.
fn divide_descriptors(descriptor_limit: usize) -> (usize, usize) {
    let server_count = descriptor_limit.saturating_sub(RESERVED_COUNT).max(descriptor_limit / 4);
    let relay_count = (server_count / 8).min(1024);
    (server_count - 2 * relay_count, relay_count)
}

/// Returns the limit on the relay's sockets in each direction.
pub(crate) fn get_relay_socket_limit() -> usize {
    divide_descriptors(*DESCRIPTOR_LIMIT).1
}

/// Returns the limit `count` on client connections, or less if the descriptor limit is too low.
pub(crate) fn fit_client_count(count: usize) -> usize {
    let descriptor_limit = *DESCRIPTOR_LIMIT;
    let connection_limit = divide_descriptors(descriptor_limit).0;
    if connection_limit < count {
        tracing::warn!(descriptor_limit, connection_limit, "the descriptor limit bounds client connections");
    }
    count.min(connection_limit)
}

/// Returns the limit `count` on another kind of connection, in proportion to a descriptor limit below 2,048.
pub(crate) fn fit_reserved_count(count: usize) -> usize {
    count.min(count.saturating_mul(*DESCRIPTOR_LIMIT).div_ceil(2 * RESERVED_COUNT))
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn stated_descriptors_suffice_for_all_connections() {
        let text = include_str!("../../../docs/architecture.md");
        let (_, rest) = text.split_once("| Its file descriptors | ").unwrap();
        let stated_count = rest.split_once(' ').unwrap().0.replace(',', "").parse().unwrap();
        assert_eq!(
            divide_descriptors(stated_count).0,
            crate::server::ServerLimits::default().connection_count
        );
    }
}
