# A decomposed accent was refused in a name, and `compatible_builds` was ignored

**Found by** a model that wrote none of the code, testing input.

**How it showed.** A machine called `zu\u{308}rich` was refused, and a declaration with an underscore had no effect.

**Cause.** A combining mark is no letter, and nothing read unknown keys.

**Fix.** A name may have marks with a combining class, after its first character. Invisible marks have none, and the composed form counts as another spelling. The key with an underscore is refused, with the remedy.

**Test.** `decomposed_accent_is_a_spelling_of_the_composed_one` in `names.rs`, and `malformed_declaration_is_refused`.

**Cost.** A package with that key must correct it.
