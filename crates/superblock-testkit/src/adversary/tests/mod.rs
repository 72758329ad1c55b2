mod chains;
mod responses;
