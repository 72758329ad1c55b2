mod attestations;
mod chains;
mod responses;
