"""`lost --put-back` does not take a key for unbound because another with its hash was."""

from shared_hash import expect_a_lost_key_to_outlast_its_twin


def test_the_other_came_and_went():
    expect_a_lost_key_to_outlast_its_twin(unbound_again=True)
