//! The search by cumulative work.

use superblock_chain::{ChainState, ChainView, Consensus, Hash, Parameters, Work};
use superblock_store::{Limits, simulation::SimulatedDirectory};

#[test]
fn every_work_boundary_is_found_when_difficulty_swings() {
    // The blocks are not mined, so the difficulty can exceed the precision of an `f64`.
    for (initial_difficulty, half_life, block_count) in [
        (16, 288, 0),
        (16, 288, 1),
        (16, 288, 5000),
        (16, 10, 5000),
        (1 << 70, 288, 5000),
        (1 << 20, 5, 5000),
    ] {
        let parameters = Parameters { initial_difficulty, half_life, ..Parameters::default() };
        let consensus = Consensus::new(parameters).unwrap();
        let store = SimulatedDirectory::default().open_store(&consensus, Limits::default()).unwrap();
        let mut state = ChainState::new(consensus);
        let blocks = (0..block_count).map(|index| {
            let timestamp_step = [1, 60, 119, 60, 61][index / 300 % 5];
            let template = state.build_template(state.tip().header.timestamp + timestamp_step, Hash::ZERO);
            (state.connect_unchecked(&template, template.compute_hash()), Vec::new()).into()
        });
        let view = store.commit(0, blocks).unwrap();
        let tip_height = view.tip_height();
        for height in 0..=tip_height {
            let work = view.read_record(height).unwrap().header.work;
            assert_eq!(view.find_height_by_work(work), Ok(height));
            assert_eq!(view.find_height_by_work(work + 1), Ok(tip_height.min(height + 1)));
        }
        let heights: Vec<_> = (0..=tip_height).rev().collect();
        let works: Vec<_> =
            heights.iter().map(|height| view.read_record(*height).unwrap().header.work).collect();
        assert_eq!(view.find_heights_by_work(&works), Ok(heights));
        assert_eq!(view.find_height_by_work(Work::MAX), Ok(tip_height));
    }
}
