"""`lost --put-back` does not take a key for unbound because another has its hash."""

from shared_hash import expect_a_lost_key_to_outlast_its_twin


def test_that_was_bound_meanwhile():
    expect_a_lost_key_to_outlast_its_twin(unbound_again=False)


def test_that_came_and_went():
    expect_a_lost_key_to_outlast_its_twin(unbound_again=True)
