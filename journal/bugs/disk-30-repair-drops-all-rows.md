# disk-30: a truncated file or a damaged first page lost every row

## Found

The operator tester, a model, cut one page from a database of 7. The repair kept 1 of 202 rows. One flipped bit in the schema did the same.

## Cause

The repair reads through SQLite, which refuses a file whose first page is invalid or counts more pages than there are.

## Fix

If it reads no row, it reads a copy with the first page of a new database. That page is constant but for the page count, which 0 leaves to the file's size.

## Cost

Space for a second copy during such a repair.

## Test

`test_damage_to_the_first_page_loses_no_row` and `test_truncated_file_keeps_the_rows_of_its_remaining_pages`.
