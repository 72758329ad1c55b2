//! Tests of provers and verifiers.

mod audit;
mod comparison;
mod fixture;
mod inclusion;
mod opening;
mod prover;
mod rejection;
mod update;
mod vectors;
