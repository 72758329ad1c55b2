//! Tests of the gate, alone and in a model of a network.

mod control;
mod fairness;
mod model;
mod rival;
