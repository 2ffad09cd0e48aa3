# T66: `import` showed a card's hash list before its clips

**Found by** an independent test with real programs.

**Showed.** A colleague saw `ascmhl_chain.xml` beside no clips.

**Cause.** A batch is verified and named in parallel, so the smallest file won.

**Fix.** Markers and empty files go once the rest is archived. A marker is left out if anything that it marks failed.

**Test.** `t66_an_import_leaves_its_marker_out_until_all_that_it_marks_is_in`.
