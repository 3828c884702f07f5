# NF8: a dump lacked the indexes whose names were damaged

**Found by** an independent test of [KD10](KD10-one-damaged-page-stopped-every-copy.md)'s fix, by a model.

**How it showed.** With one page of the catalogue damaged, the dump had no key of any index that it named.

**Cause.** The dump found indexes only by their names.

**Fix.** If any name is lost, it looks for roots among the trees' pages, as `lost --erase` does, and gives each the same stand-in name.

**Test.** `Machine.dump_of_damage.the_names_of_indexes`, which fails without the fix.

**Cost.** Such a dump reads the trees' pages twice.
