//! The simulator and its experiments.

mod classification;
mod experiments;
mod network;
mod population;
