//! Tests of the gate, alone and in a model of a network.

mod calendar;
mod control;
mod costs;
mod fairness;
mod marks;
mod model;
mod processor;
mod rival;
