//! Lists of which only the latest items usually matter, though an older one may.

use rushes_ledger::limits::bound;

/// Call it before each addition to `all`, which has its oldest first. Past the `usual` number, older items
/// go only once they are not needed. That is asked only when `all` is full, and it is then left half empty.
pub fn forget_needless<T>(all: &mut Vec<T>, usual: usize, mut is_needed: impl FnMut(&T) -> bool) {
    if all.len() > bound(usual) && all.len() == all.capacity() {
        all.extract_if(..all.len() - bound(usual), |it| !is_needed(it)).for_each(drop);
        all.reserve_exact(all.len());
    }
}

#[cfg(test)]
mod tests {
    use super::forget_needless;

    #[test]
    fn what_is_needed_outlasts_any_number_of_later_items_and_the_rest_do_not_pile_up() {
        let (mut all, mut looks) = (Vec::new(), 0);
        for item in 0..10_000 {
            forget_needless(&mut all, 4, |it| {
                looks += 1;
                it % 100 == 0
            });
            all.push(item);
        }
        assert!((0..10_000).step_by(100).all(|it| all.contains(&it)));
        assert!(all.len() <= 256 && looks < 100_000, "{} items, {looks} looks", all.len());
    }
}
