# Python sent an enum's member as its name

**Found by** a tester of the clients, a model. 0.3.0 has it too.

**How it showed.** With `class Region(str, Enum)`, the parameter `Region.EU` equals `"eu"`. The query got the text `Region.EU`, and counted no rows.

**Cause.** `str` and formatting give such a member's name. Output paths, keys and other options were spelled in the same way.

**Fix.** A member of an enum of text, numbers or dates stands for its value everywhere.

**Test.** `test_jobs.py`: `test_an_enums_member_is_its_value`.
