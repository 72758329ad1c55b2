//! Messages, the network file and the authenticated transport.
