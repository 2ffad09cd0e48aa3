use rand::rngs::StdRng;
use rand::seq::SliceRandom;
use rand::{Rng, SeedableRng};

use super::*;

const NAMES: usize = 6;

#[derive(Clone, Debug, PartialEq)]
struct File(u128, u64, Attributes);

impl Compared for File {
    fn looks(&self) -> Looks<'_> {
        let content = if self.0.is_multiple_of(64) { Content::Folder } else { Content::Empty };
        let version = OpId { incarnation: 1, sequence: self.1 };
        Looks { is_growing: false, node: NodeId(self.0), version, content, attributes: &self.2 }
    }
}

/// Any mix of changes in one step, with swaps and chains of renames.
fn step(names: &mut [Option<File>], random: &mut StdRng) -> Vec<Change<usize, File>> {
    let before = names.to_vec();
    for file in names.iter_mut() {
        match (random.random_range(0..6), &mut *file) {
            (0, _) => *file = None,
            (1, _) => *file = Some(File(random.random(), 0, Attributes::default())),
            (2, Some(it)) if it.looks().content != Content::Folder => it.1 += 1,
            _ => {}
        }
    }
    names[random.random_range(0..NAMES)..].shuffle(random);
    compare((0..NAMES).map(|it| (it, before[it].clone(), names[it].clone())).collect())
}

fn replay(names: &mut [Option<File>], change: Change<usize, File>) {
    let node_of = |it: Option<File>| it.map(|it| NodeId(it.0));
    if let Some(source) = change.source() {
        assert_eq!(node_of(names[*source].take()), Some(NodeId(change.file.0)));
    } else {
        assert_eq!(change.what == What::Created, change.former.is_none());
    }
    assert_eq!(node_of(names[change.at].take()), change.former);
    names[change.at] = Some(change.file).filter(|_| change.what != What::Deleted);
}

#[test]
fn changes_lead_to_the_present_whether_told_at_once_or_folded() {
    let mut random = StdRng::seed_from_u64(1);
    let [mut names, mut prompt, mut late] = [(); 3].map(|()| vec![None; NAMES]);
    let (mut backlog, mut count) = (Backlog::default(), 0);
    for _ in 0..20_000 {
        for change in step(&mut names, &mut random) {
            count += 1;
            backlog.push(change.clone());
            replay(&mut prompt, change);
        }
        assert_eq!(prompt, names);
    }
    let folded = backlog.take();
    assert!(folded.len() < count / 3, "{} of {count}", folded.len());
    folded.into_iter().for_each(|it| replay(&mut late, it));
    assert_eq!(late, names);
}
