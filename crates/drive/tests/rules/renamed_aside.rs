//! What was renamed away stays at its new name, and does not haunt its old one.

use crate::support::*;

#[test]
fn o61_a_file_that_is_renamed_over_an_empty_one_stays_there_when_its_name_is_refilled() {
    for aside in ["p/.f.Ab12Cd", "p/f.1"] {
        for (is_colleagues, is_emptied) in [(false, false), (true, false), (true, true)] {
            let (hub, mut a, mut b) = pair_with_file();
            let maker = if is_colleagues { &mut b } else { &mut a };
            if is_emptied {
                maker.write(&shell(), aside, "old");
            }
            maker.write(&shell(), aside, "");
            sync(&mut b, &mut a);
            a.rename(&process(), "p/f", aside).unwrap();
            a.write(&shell(), "p/f", "new");
            sync(&mut a, &mut b);
            let found = [a.peek(aside), b.peek(aside), b.peek("p/f")];
            assert_eq!(found, ["v1", "v1", "new"], "{aside} {is_colleagues} {is_emptied}");
            assert_eq!(hub.conflicts(), [""; 0]);
        }
    }
}
